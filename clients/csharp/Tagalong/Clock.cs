using System;

namespace Tagalong
{
    /// <summary>The cluster's clock. A phone's own may be hours out, and a request ID that is too old or too new is refused.</summary>
    internal sealed class Clock
    {
        private const double StepMs = 1000;
        private const double AnswerWithinMs = 5000;
        /// <summary>The longest bound that a function may have.</summary>
        private const double LeadLastsMs = 3_600_000;
        /// <summary>Sent by a client that can't vouch for any time. Zero would have the entry go by the request ID's date.</summary>
        private const double NoTime = 1;

        private readonly Loop loop;
        private double bootedAt = double.NegativeInfinity;
        /// <summary>The latest time that an entry has told, and when.</summary>
        private (double Time, double At) lead = (double.NegativeInfinity, 0);
        /// <summary>The first node to tell the time.</summary>
        private string? teller;

        public Clock(Loop loop) => this.loop = loop;

        /// <summary>Two nodes have told the time.</summary>
        public bool Witnessed { get; private set; }

        /// <summary>From the device's date, because its uptime may stand still while it sleeps.</summary>
        public double OffsetMs { get; private set; }

        public double Now => loop.Date + OffsetMs;

        /// <summary>The device has slept since an entry last told the time, or its date has been set. Only an entry can say which.</summary>
        public bool Doubted => Math.Abs(loop.Date - loop.Now - bootedAt) > StepMs;

        /// <summary>Ignores a late answer, which may have lain in its socket while the app was suspended.</summary>
        public void Set(string node, double clusterTime, double askedOn)
        {
            var date = loop.Date;
            if (date - askedOn > AnswerWithinMs) return;
            teller ??= node;
            Witnessed |= node != teller;
            (OffsetMs, bootedAt) = (clusterTime - date, date - loop.Now);
            var sinceMs = loop.Now - lead.At;
            if (clusterTime > lead.Time + sinceMs - StepMs || sinceMs > LeadLastsMs) lead = (clusterTime, loop.Now);
        }

        /// <summary>
        /// The time that a call says it was sent at. That shows an entry that it has been frozen, so such an entry must not set it back,
        /// and one node's word won't do. For a client with no second node to hear, the device's own date stands in.
        /// </summary>
        public double SentAt(Func<bool> hasStandby)
        {
            var latest = Math.Max(Now, lead.Time + loop.Now - lead.At);
            return Witnessed || (!hasStandby() && Math.Abs(loop.Date - latest) <= StepMs) ? Math.Max(latest, NoTime) : NoTime;
        }
    }
}
