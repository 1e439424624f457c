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

        private readonly Loop loop;
        private double bootedAt = double.NegativeInfinity;
        /// <summary>The latest time that an entry has told, and when.</summary>
        private (double Time, double At) lead = (double.NegativeInfinity, 0);

        public Clock(Loop loop) => this.loop = loop;

        /// <summary>From the device's date, because its uptime may stand still while it sleeps.</summary>
        public double OffsetMs { get; private set; }

        public double Now => loop.Date + OffsetMs;

        /// <summary>The time that a call says it was sent at. That shows an entry that it has been frozen, so such an entry must not set it back.</summary>
        public double Latest => Math.Max(Now, lead.Time + loop.Now - lead.At);

        /// <summary>The device has slept since an entry last told the time, or its date has been set. Only an entry can say which.</summary>
        public bool Doubted => Math.Abs(loop.Date - loop.Now - bootedAt) > StepMs;

        /// <summary>Ignores a late answer, which may have lain in its socket while the app was suspended.</summary>
        public void Set(double clusterTime, double askedOn)
        {
            var date = loop.Date;
            if (date - askedOn > AnswerWithinMs) return;
            (OffsetMs, bootedAt) = (clusterTime - date, date - loop.Now);
            var sinceMs = loop.Now - lead.At;
            if (clusterTime > lead.Time + sinceMs - StepMs || sinceMs > LeadLastsMs) lead = (clusterTime, loop.Now);
        }

        /// <summary>Gives zero for any ID but a UUIDv7.</summary>
        public static double TimeOf(string id) =>
            id.Length == 36 && Guid.TryParseExact(id, "D", out var uuid) && uuid.ToString("N") is var digits && digits[12] == '7' && digits[16] is '8' or '9' or 'a' or 'b'
                ? Convert.ToInt64(digits.Substring(0, 12), 16)
                : 0;

        /// <summary>Makes a UUIDv7.</summary>
        public string NewId()
        {
            var random = Chance.Bytes(10);
            random[0] = (byte)(random[0] & 0x0f | 0x70);
            random[2] = (byte)(random[2] & 0x3f | 0x80);
            return Guid.ParseExact($"{(long)Now:x12}{BitConverter.ToString(random).Replace("-", "")}", "N").ToString();
        }
    }
}
