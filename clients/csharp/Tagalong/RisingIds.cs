using System;

namespace Tagalong
{
    /// <summary>Makes a group's request IDs. They must rise, since the ID of a write may be its stamp.</summary>
    internal sealed class RisingIds
    {
        /// <summary>How far ahead of its time a node takes an ID.</summary>
        private const double MaxLeadMs = 10_000;
        private const double JitterMs = 1000;
        /// <summary>A UUIDv7's milliseconds are followed by a counter of this many bits.</summary>
        private const int CounterBits = 12;

        /// <summary>The last ID's milliseconds and counter.</summary>
        private long last;
        /// <summary>After the highest that a node has named. While the cluster's time lags, that may be far ahead of it.</summary>
        private double stampMs;

        /// <summary>Gives nothing for any ID but a UUIDv7.</summary>
        public static double? TimeOf(string id) =>
            id.Length == 36 && Guid.TryParseExact(id, "D", out var uuid) && uuid.ToString("N") is var digits && digits[12] == '7' && digits[16] is '8' or '9' or 'a' or 'b'
                ? Convert.ToInt64(digits.Substring(0, 12), 16)
                : null;

        /// <summary>Whether a date is too far ahead for an ID, unless this clock is behind.</summary>
        public static bool OutOfReach(double ms, double now) => ms > now + MaxLeadMs + JitterMs;

        public string Next(double now)
        {
            var least = Math.Max(now, stampMs);
            // It is from a clock that has since been put right.
            if (OutOfReach(last >> CounterBits, least)) last = 0;
            last = Math.Max(last + 1, TickAt(least));
            var random = Chance.Bytes(8);
            random[0] = (byte)(random[0] & 0x3f | 0x80);
            return Guid.ParseExact($"{last >> CounterBits:x12}7{last & 0xfff:x3}{BitConverter.ToString(random).Replace("-", "")}", "N").ToString();
        }

        /// <summary>Has later IDs above one that the program has given, unless no node would take that.</summary>
        public void PassId(string id, double now)
        {
            if (TimeOf(id) is { } made && made - now <= MaxLeadMs) last = Math.Max(last, TickAt(made) + Convert.ToInt64(id.Substring(15, 3), 16));
        }

        /// <summary>Has later IDs dated after a stamp.</summary>
        public void PassStamp(double ms) => stampMs = Math.Max(stampMs, ms + 1);

        /// <summary>Takes in that a node may have refused an ID as too far ahead.</summary>
        public void DropStamp() => stampMs = 0;

        private static long TickAt(double ms) => (long)ms << CounterBits;
    }
}
