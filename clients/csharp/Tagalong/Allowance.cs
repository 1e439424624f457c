using System;

namespace Tagalong
{
    /// <summary>
    /// Bounds the silence that an upload excuses. A proxy that holds messages until they are whole hides an upload's
    /// progress, so the bound is lifted once it has cut an upload short. It returns when a long upload is answered, or
    /// shows steady progress.
    /// </summary>
    internal sealed class Allowance
    {
        /// <summary>The entry speaks while a long message passes either way, so only a piece of it can keep the connection silent.</summary>
        public const double LongestPieceMs = 4000;

        private double liftedAt = double.PositiveInfinity;

        /// <summary>Nothing is lifted for a connection that hasn't been heard since: it may have died with the one that was dropped.</summary>
        public double ExcusesMs(double uploadMs, double heardAt) => heardAt > liftedAt ? uploadMs : Math.Min(uploadMs, LongestPieceMs);

        public void NoteDropped(double uploadMs, double soundedAt)
        {
            if (uploadMs > LongestPieceMs) liftedAt = soundedAt;
        }

        public void Reset() => liftedAt = double.PositiveInfinity;
    }
}
