using System.Collections.Generic;
using System.Linq;

namespace Tagalong
{
    /// <summary>Where an attempt went, and how its group stood then. A watch's session is the last that it has brought.</summary>
    internal sealed record Departure(Link Link, Connection Connection, string Session, int Mendings, int Leavings);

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
        /// <summary>Times that it has stopped waiting for its site.</summary>
        private int leavings;
        /// <summary>Times that lost writes were taken out of the session, whether or not they had been told before.</summary>
        private int mendings;
        /// <summary>The tokens that were held when a loss was last told, and that the failed call lacked.</summary>
        private HashSet<string> besideLoss = new();
        private Consistency? level;

        public Past(Context context, GroupName name) => (Name, Detour, TakenOverAt) = (name, new Detour(context.Loop), context.LatestDate);

        public GroupName Name { get; }
        public Line Line { get; } = new();
        public Detour Detour { get; }
        public RisingIds Ids { get; } = new();
        public List<Watch> Watches { get; } = new();
        public string Seen { get; private set; } = "";
        public bool Causal { get; private set; }
        public bool Followed { get; set; }

        /// <summary>It may go on without its local writes, once their site is left behind.</summary>
        public bool GivesUp { get; set; }

        /// <summary>Calls and watches under way.</summary>
        public int Users { get; set; }

        public double UsedAt { get; set; } = double.NegativeInfinity;

        /// <summary>When the client first met the group, or was last given a session. A predecessor's IDs are older.</summary>
        public double TakenOverAt { get; set; }

        /// <summary>An overloaded node has asked for no calls before then.</summary>
        public double PausedUntil { get; set; } = double.NegativeInfinity;

        /// <summary>Times that the session has gone on without a lost write.</summary>
        public int Losses { get; private set; }

        /// <summary>Of those, the ones that a call has failed for.</summary>
        public int LossesFailed { get; private set; }

        /// <summary>Of those, the ones that a call or a watch has told.</summary>
        public int LossesTold { get; set; }

        /// <summary>Of the losses, those that took local writes.</summary>
        public int LocalLosses { get; private set; }

        /// <summary>Of those, the ones that a flush has reported.</summary>
        public int FlushedLosses { get; set; }

        /// <summary>The entry to prefer, when others may be unable to meet the session.</summary>
        public Link? TiedTo => tied ? site : null;

        /// <summary>The tie holds although that entry is called silent: it has answered since, or another has been behind.</summary>
        public bool Insists { get; private set; }

        /// <summary>Whether it is known to have no site that could take a write.</summary>
        public bool OwnerRunsWrites => level is Consistency.Strict or Consistency.Bounded;

        public bool HasSites => level == Consistency.Causal;

        /// <summary>Whether the session has made or seen a write that only a cut-off site may hold.</summary>
        public bool Unsaved => Session.NamesSheet(Seen);

        public Departure Depart(Link link, Connection connection, string session) => new(link, connection, session, mendings, leavings);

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

        /// <summary>
        /// Gives an error in place of an answer that could leave a session which no entry serves until a cut heals, or which the player
        /// has left behind. The first needs two calls that overlap, and are answered on both sides of the cut.
        /// </summary>
        public Answer Screen(Departure sent, Answer answer)
        {
            if (answer.Session == "" || answer.SessionLost) return answer;
            var overtaken = site != null && site != sent.Link && Seen != sent.Session;
            var strands = Session.NamesSheet(answer.Session) ? overtaken || sent.Leavings != leavings : overtaken && Unsaved;
            if (!strands) return answer;
            var maybeApplied = answer.Error?.MaybeApplied ?? answer.Saved != Saved.None;
            return Answer.Of(new(ErrorCode.SessionBehind, $"{sent.Link.Label} has answered from the other side of a cut", maybeApplied));
        }

        /// <summary>Learns from an answer whether its entry serves the group.</summary>
        public void Judge(Link link, Answer answer)
        {
            if (!answer.FromEntry) return;
            if (answer.Error?.Code == ErrorCode.SessionBehind) Detour.Note(link);
            else if (answer.Error?.Unserved != true) Detour.End();
        }

        /// <summary>Takes in what an answer says about the group.</summary>
        public void Absorb(Departure sent, Answer answer, bool byCall)
        {
            if (!answer.FromEntry) return;
            var (code, link, held) = (answer.Error?.Code, sent.Link, Seen);
            level = answer.Level ?? level;
            if (code == ErrorCode.SessionBehind) (tied, Insists) = (true, true);
            if (answer.Session == "" || code is ErrorCode.SessionBehind or ErrorCode.SessionLost) return;
            // A strict group's token is only a route.
            Seen = answer.Level == Consistency.Strict ? answer.Session : Session.Advance(held, sent.Session, answer.Session);
            if (answer.Level != Consistency.Causal) return;
            tied = Unsaved || ((sent.Connection.CutOff || link.Accused) && sent.Leavings == leavings);
            (Causal, site, Insists) = (true, link, link.Accused);
            if (byCall && Seen != held) RenewWatches(link);
        }

        /// <summary>Makes later calls, and later results of watches, see all that a session stands for.</summary>
        public void Add(string session)
        {
            var (held, joined) = (Seen, Session.Join(Seen, session));
            if (joined.Length > MaxAddedBytes) throw new TagalongException(ErrorCode.TooLarge, "too many sessions have been added: call the group, which merges them");
            (Seen, Causal) = (joined, true);
            if (joined.Length != held.Length) RenewWatches(null);
        }

        /// <summary>Follows a change of cell.</summary>
        public void MoveTo(Link entry)
        {
            if (GivesUp && site != entry) LeaveSite();
        }

        /// <summary>Gives the session up, if the program allows, after an entry was found behind it. Reports whether it did.</summary>
        public bool LeavesIfBehind(Answer answer)
        {
            var leaves = answer.FromEntry && answer.Error?.Code == ErrorCode.SessionBehind && GivesUp && Unsaved;
            if (leaves) LeaveSite();
            return leaves;
        }

        /// <summary>Stops waiting for the entry that the group is tied to.</summary>
        public void LeaveSite()
        {
            var held = tied || Unsaved;
            (tied, site) = (false, null);
            leavings++;
            if (Unsaved) GoOnWith(Session.WithoutSheets(Seen));
            if (held) RenewWatches(null);
        }

        /// <summary>Whether an attempt's session has since lost writes, so that its session_lost is no news.</summary>
        public bool IsMendedSince(Departure sent) => sent.Mendings != mendings && sent.Session != Seen;

        /// <summary>Goes on without the writes that an entry has said are gone.</summary>
        public void Rewind(string carried, Answer lost)
        {
            besideLoss = new(Session.Tokens(Session.Advance(Seen, $"{carried},{lost.Session}", "")));
            GoOnWith(Session.Advance(Seen, carried, lost.Session));
        }

        /// <summary>Goes on in silence if a token from before the last loss has met that loss again, and reports whether it did.</summary>
        public bool Forgives(string carried, Answer lost)
        {
            if (!besideLoss.Overlaps(Session.Tokens(carried))) return false;
            besideLoss.ExceptWith(Session.Tokens(carried));
            Seen = Session.Advance(Seen, carried, lost.Session);
            mendings++;
            return true;
        }

        /// <summary>Notes that a call fails for the losses so far.</summary>
        public void NoteFailed() => LossesFailed = LossesTold = Losses;

        private void GoOnWith(string remains)
        {
            if (Unsaved) LocalLosses++;
            Seen = remains;
            mendings++;
            Losses++;
        }

        /// <summary>An entry holds a watch only to the session that it began with, and to what that entry has shown since.</summary>
        private void RenewWatches(Link? shownBy)
        {
            foreach (var watch in Watches.ToList()) watch.RenewUnlessAt(shownBy);
        }
    }
}
