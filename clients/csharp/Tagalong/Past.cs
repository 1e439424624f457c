using System.Collections.Generic;
using System.Linq;

namespace Tagalong
{
    /// <summary>The call that an answer is for.</summary>
    internal sealed record Origin(long Serial, string Follows = "", bool CallOff = false);

    /// <summary>What a client has seen of one group, and what it has under way there.</summary>
    internal sealed class Past
    {
        /// <summary>Each call that runs beside another adds a token to the session, and each later call carries them all.</summary>
        private const int MaxSideBySide = 64;
        /// <summary>Only an entry can merge tokens, so they must fit into one message with any argument.</summary>
        private const int MaxAddedBytes = 512 << 10;

        private readonly HashSet<Operation> running = new();
        private readonly SortedSet<Operation> queued = new();
        /// <summary>The entry that gave a causal group's last token.</summary>
        private Link? site;
        private bool tied;
        /// <summary>
        /// The tokens of local writes that another entry has saved. The player wasn't shown those answers,
        /// and its cut-off site lacks the state that they name. So only other entries are sent them.
        /// </summary>
        private string resent = "";
        /// <summary>Since those have come with an added session.</summary>
        private bool guessesSite;
        /// <summary>The tokens that were held when a loss was last told, and that the failed call lacked.</summary>
        private HashSet<string> besideLoss = new();
        private Consistency? level;

        public Past(Context context, GroupName name) => (Name, Detour, Kept) = (name, new Detour(context.Loop), new KeptWrites(this, context.Tokens));

        public GroupName Name { get; }
        public Line Line { get; } = new();
        public Detour Detour { get; }
        public Handover Handover { get; } = new();
        public KeptWrites Kept { get; }
        public List<Watch> Watches { get; } = new();
        public string Seen { get; private set; } = "";
        public bool Causal { get; private set; }
        public bool Followed { get; set; }

        /// <summary>Calls and watches under way.</summary>
        public int Users { get; set; }

        public double UsedAt { get; set; } = double.NegativeInfinity;

        /// <summary>Of the last added session, by the later of the clocks that an ID may have.</summary>
        public double AddedAt { get; set; } = double.NegativeInfinity;

        /// <summary>An overloaded node has asked for no calls before then.</summary>
        public double PausedUntil { get; set; } = double.NegativeInfinity;

        /// <summary>Of the session: passes over the kept writes that have ended, and losses that were told.</summary>
        public int Mendings { get; set; }

        /// <summary>Times that the session has gone on without a lost write.</summary>
        public int Losses { get; private set; }

        /// <summary>Of those, the ones that a call has failed for.</summary>
        public int LossesFailed { get; private set; }

        /// <summary>Of those, the ones that a call or a watch has told.</summary>
        public int LossesTold { get; set; }

        /// <summary>The entry to prefer, when others may be unable to meet the session.</summary>
        public Link? TiedTo => tied ? site : null;

        /// <summary>The tie holds although that entry is called silent: it has answered since, or another has been behind.</summary>
        public bool Insists { get; private set; }

        public bool OwnerRunsWrites => level is Consistency.Strict or Consistency.Bounded;

        /// <summary>The session as a text. A token that was set aside is in it twice, once as a receipt, which an entry passes over.</summary>
        public string Stored => Session.Join(Session.Receipts(Session.Tokens(resent)), SessionAt(null, Seen));

        /// <summary>Gives what an attempt at an entry carries for a session.</summary>
        public string SessionAt(Link? link, string session) => (link != null && link == site) || resent == "" ? session : Session.Join(session, resent);

        /// <summary>Keeps the token of a kept write that another entry than its site has saved, and reports whether it did.</summary>
        public bool SetsAside(Request request, Answer answer, Link link, long serial)
        {
            if (answer.Saved != Saved.Yes || !tied || link == site) return false;
            resent = Session.Advance(resent, request.Session, answer.Session);
            Line.NoteSaved(serial, request.Session, answer.Session);
            return true;
        }

        /// <summary>For when the site is left, is back in touch, or has lost its disk. Reports whether the session has gained by it.</summary>
        public bool TakeInResent()
        {
            if (resent == "") return false;
            foreach (var write in Kept.Writes) write.Request = write.Request with { Session = SessionAt(null, write.Request.Session) };
            (Seen, resent) = (SessionAt(null, Seen), "");
            Mendings++;
            return true;
        }

        /// <summary>Reports whether a call may be sent. If not, it is stepped when its turn comes.</summary>
        public bool Admit(Operation call)
        {
            if (level == Consistency.Strict || running.Count < MaxSideBySide) running.Add(call);
            if (running.Contains(call)) queued.Remove(call);
            else queued.Add(call);
            return running.Contains(call);
        }

        public void Dismiss(Operation call)
        {
            queued.Remove(call);
            if (!running.Remove(call)) return;
            while (queued.Min is { } next && Admit(next)) next.StepSoon();
        }

        /// <summary>Takes in what an answer says about the group. A watch's has no origin.</summary>
        public void Absorb(Request request, Answer answer, Link link, Connection connection, Origin? origin)
        {
            if (!answer.FromEntry) return;
            var code = answer.Error?.Code;
            level = answer.Level ?? level;
            // The entry is tried the other way: without the tokens that were set aside, or with them.
            if (code == ErrorCode.SessionBehind && guessesSite && request.Session == SessionAt(link, Seen)) site = link == site ? null : link;
            if (code == ErrorCode.SessionBehind) Detour.Note(link);
            else if (answer.Error?.Unserved != true) Detour.End();
            if (code == ErrorCode.SessionBehind) (tied, Insists) = (true, true);
            if (answer.Session == "" || code is ErrorCode.SessionBehind or ErrorCode.SessionLost) return;
            var (held, local) = (Seen, answer.Saved == Saved.Local);
            var ties = local || connection.CutOff || link.Accused;
            if (!ties || link != site) TakeInResent();
            // A strict group's token is only a route.
            if (answer.Level == Consistency.Strict) Seen = answer.Session;
            // A write that is still where it was shows the player nothing, but its new token covers what others have written there since.
            else if (!local || !Kept.RestsOn(request.Id, connection)) Seen = Session.Advance(Seen, request.Session, answer.Session);
            if (answer.Level != Consistency.Causal) return;
            if (origin != null && Seen != held) RenewWatches(link);
            (Causal, site, tied, Insists, guessesSite) = (true, link, ties, link.Accused, false);
            if (origin == null) return;
            if (local) Kept.Keep(request, answer, connection, origin);
            else if (answer.Saved == Saved.Yes || (code == ErrorCode.Conflict && origin.CallOff)) Line.NoteSaved(origin.Serial, request.Session, answer.Session);
        }

        /// <summary>Makes later calls, and later results of watches, see all that a session stands for.</summary>
        public void Add(string session)
        {
            var tokens = Handover.Take(session);
            var receipts = tokens.Where(token => token[0] == '~').ToList();
            var setAside = Seen == "" ? string.Join(",", receipts.Select(receipt => receipt.Substring(1)).Intersect(tokens)) : "";
            var (held, joined) = (Seen, Session.Join(Seen, string.Join(",", tokens.Except(receipts).Except(Session.Tokens(setAside)))));
            if (joined.Length > MaxAddedBytes) throw new TagalongException(ErrorCode.TooLarge, "too many sessions have been added: call the group, which merges them");
            (Seen, Causal) = (joined, true);
            if (setAside != "") (resent, guessesSite) = (Session.Join(resent, setAside), true);
            if (joined.Length != held.Length) RenewWatches(null);
        }

        /// <summary>Goes on without the writes that an entry has said are gone.</summary>
        public void Rewind(string carried, Answer lost)
        {
            besideLoss = new(Session.Tokens(Session.Advance(Seen, $"{carried},{lost.Session}", "")));
            Seen = Session.Advance(Seen, carried, lost.Session);
            Mendings++;
            Losses++;
        }

        /// <summary>Goes on in silence if a token from before the last loss has met that loss again, and reports whether it did.</summary>
        public bool Forgives(string carried, Answer lost)
        {
            if (!besideLoss.Overlaps(Session.Tokens(carried))) return false;
            besideLoss.ExceptWith(Session.Tokens(carried));
            Seen = Session.Advance(Seen, carried, lost.Session);
            Mendings++;
            return true;
        }

        /// <summary>Notes that a call fails for the losses so far.</summary>
        public void NoteFailed() => LossesFailed = LossesTold = Losses;

        /// <summary>An entry holds a watch only to the session that it began with, and to what that entry has shown since.</summary>
        private void RenewWatches(Link? shownBy)
        {
            foreach (var watch in Watches.ToList()) watch.RenewUnlessAt(shownBy);
        }
    }
}
