using System.Linq;

namespace Tagalong
{
    /// <summary>Tells the player's entry which groups to expect calls for, so that they come near.</summary>
    internal sealed class Approaches
    {
        private const double RemindEveryMs = 60_000;
        // An entry is told of the groups that are followed or were used this lately, up to this many.
        public const double RecentUseMs = 5 * 60_000;
        private const int MaxGroups = 32;

        private readonly Context context;
        private Connection? arrivedAt;
        private string? unannounced;
        private double remindedAt;

        public Approaches(Context context) => this.context = context;

        public bool ReminderDue => context.Loop.Now - remindedAt >= RemindEveryMs;

        public void Here(string player)
        {
            unannounced = arrivedAt == null ? player : null;
            arrivedAt?.Send(Records.Approach(true, new GroupName("", player), ""));
        }

        public void Follow(Past past)
        {
            if (!past.Followed) Approach(past, arriving: true);
            past.Followed = true;
        }

        /// <summary>A stand-in is told nothing: groups would move to it, and back when the outage ends.</summary>
        public void EntriesChanged()
        {
            if (context.Routes.Settled == arrivedAt) return;
            arrivedAt = context.Routes.Settled;
            if (unannounced != null) Here(unannounced);
            Remind(arriving: true);
        }

        /// <summary>Also drops what is no longer needed. A causal token is a promise, so it stays.</summary>
        public void Remind(bool arriving)
        {
            remindedAt = context.Loop.Now;
            foreach (var past in context.Pasts.Values.ToList())
            {
                if (!past.Causal && !past.GivesUp && past.Line.Last == null && past.Line.Stops.Ids(inCut: false).Count == 0 && IdleMs(past) > 2 * RecentUseMs) context.Pasts.Remove(past.Name);
            }
            foreach (var past in context.Pasts.Values.Where(past => IdleMs(past) < RecentUseMs).OrderBy(IdleMs).Take(MaxGroups)) Approach(past, arriving);
        }

        private double IdleMs(Past past) => past.Followed || past.Users > 0 ? 0 : remindedAt - past.UsedAt;

        private void Approach(Past past, bool arriving) => arrivedAt?.Send(Records.Approach(arriving, past.Name, past.Seen));
    }
}
