using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>How fit an entry is for calls, best first, as a cost. One that is cut off still serves causal groups.</summary>
    internal enum Condition { Fit = 0, Diverting = 3, Connecting = 6, CutOff = 8, Silent = 12, Unreached = 16 }

    /// <summary>Decides which entries a client holds connections to, and which of them gets each call.</summary>
    internal sealed class Routes
    {
        private const double SuspectForMs = 5000;
        /// <summary>An entry that has been out this long, or up to twice as long, is replaced.</summary>
        private const double LongOutageMs = 40_000;
        /// <summary>The third entry is in another domain than the first two, and so can say when that has failed.</summary>
        private const int LookoutPlace = 2;
        private const double SoonestHedgeMs = 50;
        private const double LatestHedgeMs = 1000;

        private readonly Context context;
        /// <summary>The entry, its standby and the later ones, best first.</summary>
        private List<Link> listed = new();
        /// <summary>The first few of those.</summary>
        private List<Link> wanted = new();
        /// <summary>No longer listed, and kept until a successor is ready, their calls are answered, and no group is tied to them.</summary>
        private List<Link> leaving = new();
        private TaskCompletionSource<bool>? arrival;
        private double roundTripMs = 50;
        private bool closed;

        public Routes(Context context) => this.context = context;

        public event Action? Changed;

        /// <summary>Where calls go.</summary>
        public Link? Home { get; private set; }

        /// <summary>A notice has come since it last steered.</summary>
        public bool Unheeded { get; private set; }

        public IEnumerable<Link> Links => listed.Concat(leaving);

        public IEnumerable<Connection> Connections => Links.Select(link => link.Connection).OfType<Connection>();

        /// <summary>The connection that calls go to, if it is to the player's own cell and not to a stand-in.</summary>
        public Connection? Settled => Home == listed.FirstOrDefault() ? Home?.Connection : null;

        /// <summary>Why no entry can be reached, if each has been tried.</summary>
        public TagalongException? Failure => listed.All(link => link.Failure != null) ? listed.FirstOrDefault()?.Failure : null;

        /// <summary>An entry that has said nothing for this long is unusually silent.</summary>
        public double PatienceMs => Math.Clamp(3 * roundTripMs, SoonestHedgeMs, LatestHedgeMs);

        private bool Connecting => listed.Count > 0 && ConditionOf(listed[0]) == Condition.Connecting;

        private double Now => context.Loop.Now;

        /// <summary>Waits, for a second at most, while the best entry connects. Until then calls go to another, and groups are born there.</summary>
        public Task Arrived() => Connecting ? context.Loop.AtMost(LatestHedgeMs, (arrival ??= Loop.Promise<bool>()).Task) : Task.CompletedTask;

        /// <summary>Learns from a result. A cut-off entry still serves causal groups, so those don't clear it.</summary>
        public void Trust(Link link, Answer result)
        {
            if (link.OnlySilent) link.SuspectUntil = 0;
            if (result.Level == Consistency.Causal) return;
            (link.SuspectUntil, link.ServedAt) = (0, Now);
            if (Home != null && link != Home && ConditionOf(link) < ConditionOf(Home)) Unheeded = true;
        }

        public void NoteRoundTrip(double ms) => roundTripMs += (Math.Min(ms, 2 * PatienceMs) - roundTripMs) / 4;

        public void Set(IEnumerable<Entry> entries)
        {
            if (closed) return;
            var (known, before) = (Links.ToList(), listed.FirstOrDefault());
            listed = entries.GroupBy(entry => entry.Url).Select(same => known.Find(link => link.Url == same.Key) ?? new Link(context, same.Last())).ToList();
            leaving = known.Except(listed).Where(link => link.Attached).ToList();
            foreach (var link in known.Except(Links)) link.Detach();
            if (before != null && listed.Count > 0 && listed[0] != before) context.Pasts.Values.ToList().ForEach(past => past.MoveTo(listed[0]));
            Steer();
        }

        /// <summary>Whether an entry besides this one is connected, or may soon be.</summary>
        public bool HasStandby(Link link) => listed.Any(other => other != link && ConditionOf(other) != Condition.Unreached);

        public void Close()
        {
            var known = Links.ToList();
            (closed, listed, leaving, Home) = (true, new(), new(), null);
            foreach (var link in known) link.Detach();
        }

        public void Suspect(IEnumerable<Link> links)
        {
            var (now, news) = (Now, false);
            foreach (var link in links) (news, link.SuspectUntil, link.OnlySilent) = (news || link.SuspectUntil <= now, now + SuspectForMs, false);
            if (news) Steer();
        }

        /// <summary>Brings in another entry if a silent entry is the last that is not known to be out, since none could say that it is.</summary>
        public void SuspectIfLast(Link link)
        {
            if (Links.Any(other => other != link && ConditionOf(other) <= Condition.Connecting)) return;
            var only = link.OnlySilent || Now >= link.SuspectUntil;
            Suspect(new[] { link });
            link.OnlySilent = only;
        }

        /// <summary>Whether an entry that answers has explained this one's silence.</summary>
        public bool KnownToBeOut(Link link) => Links.Any(witness => witness.Connection?.Late != true && Accuses(witness, link));

        public Condition ConditionOf(Link link)
        {
            if (link.Failure != null || !link.Attached) return Condition.Unreached;
            if (link.Connection?.CutOff == true) return Condition.CutOff;
            if (Links.Any(witness => Accuses(witness, link))) return Condition.Silent;
            if (link.Connection is not { Diverted: var (own, guests) }) return Condition.Connecting;
            return link.Lot < (link == listed.FirstOrDefault() ? own : guests) ? Condition.Diverting : Condition.Fit;
        }

        /// <summary>Chooses the entry for an attempt at a group. It may have no connection yet.</summary>
        public Link? Pick(Past past, Link? failedAt = null, Func<Link, bool>? except = null) =>
            Links.Where(link => except?.Invoke(link) != true && (link == Home || wanted.Contains(link) || (link == past.TiedTo && link.Attached))).OrderBy(link =>
            {
                var condition = ConditionOf(link);
                var lastResort = condition == Condition.Unreached || past.Detour.Avoided.Contains(link);
                var tied = link == past.TiedTo && (condition <= Condition.CutOff || (past.Insists && !lastResort));
                var cost = tied ? -1 : (int)condition + (link == Home ? 0 : 1) + (lastResort ? 32 : 0);
                return cost + (link == failedAt ? 2 : 0) + (Now < link.SuspectUntil ? 4 : 0);
            }).FirstOrDefault();

        /// <summary>An idle client lets a notice wait. A whole cell would otherwise connect to a third entry at once.</summary>
        public void Notice()
        {
            Unheeded = true;
            if (context.Operations.Count > 0) Steer();
        }

        public void Heed()
        {
            if (Unheeded) Steer();
        }

        /// <summary>Follows any change: settles which entries to hold and which is home, and tells those who wait on one.</summary>
        public void Steer()
        {
            Unheeded = false;
            wanted = AttachEnough();
            Home = (Home?.Attached == true ? wanted.Append(Home) : wanted).OrderBy(ConditionOf).FirstOrDefault();
            foreach (var link in Links.ToList())
            {
                link.Accused = ConditionOf(link) == Condition.Silent;
                if (!link.Attached || (link != Home && link.Attempts == 0 && !wanted.Contains(link) && !IsSite(link)))
                {
                    if (link == listed.ElementAtOrDefault(LookoutPlace)) link.HoldAsLookout();
                    else link.Detach();
                }
                link.Connection?.Declare(link.Lookout);
                foreach (var other in wanted) link.Connection?.Observe(other.Name);
            }
            leaving = leaving.FindAll(link => link.Attached);
            if (!Connecting)
            {
                arrival?.SetResult(true);
                arrival = null;
            }
            Changed?.Invoke();
        }

        /// <summary>Whether an entry alone holds what the client has lately seen of some group.</summary>
        private bool IsSite(Link link) =>
            context.Pasts.Values.Any(past => past.TiedTo == link && (past.Users > 0 || Now - past.UsedAt < Approaches.RecentUseMs));

        /// <summary>
        /// Holds the entry and the standby, and each later entry while none before it will do. One that is out is not replaced until
        /// that has lasted, or a whole cell would open connections as its calls move. But a new client needs a second node for the time.
        /// </summary>
        private List<Link> AttachEnough()
        {
            var (enough, held, usable, willDo) = (new List<Link>(), 0, 0, false);
            foreach (var link in listed)
            {
                link.Attach();
                enough.Add(link);
                var condition = ConditionOf(link);
                link.OutSince = condition > Condition.Connecting ? link.OutSince ?? Now : null;
                if (link.OutSince == null)
                {
                    (held, usable) = (held + 1, usable + 1);
                    willDo |= condition != Condition.Diverting && Now >= link.SuspectUntil;
                }
                else if (Now - link.OutSince < LongOutageMs * (1 + link.Lot / 100.0) && context.Clock.Witnessed) held++;
                if (usable == 3 || (held >= 2 && willDo)) break;
            }
            return enough;
        }

        /// <summary>
        /// Whether an entry's word that another is silent counts. A lookout's does only against both the entry and the standby. To one that is itself cut off, everyone is silent.
        /// One that has gone out since can't take its word back, so that ends when the other says that it has returned.
        /// Of two that accuse each other, as across a partition, the one that has since served a call last is believed,
        /// even if the other has returned: it may only have heard a neighbour that is cut off with it.
        /// </summary>
        private bool Accuses(Link witness, Link other)
        {
            if (witness.Connection is not { CutOff: false } word || !word.Silent.TryGetValue(other.Name, out var since)) return false;
            if (!witness.Attached && !listed.Take(LookoutPlace).All(link => word.Silent.ContainsKey(link.Name))) return false;
            var (mutual, backAt) = (other.Connection?.Silent.ContainsKey(witness.Name) == true, other.Connection?.BackAt ?? -1);
            if (mutual && other.ServedAt > Math.Max(since, witness.ServedAt)) return false;
            return since > backAt || (mutual && witness.ServedAt > backAt);
        }
    }
}
