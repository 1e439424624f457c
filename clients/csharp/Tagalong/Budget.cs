using System;

namespace Tagalong
{
    /// <summary>Bounds a client's hedges, and its retries of refused calls. An overloaded cluster looks silent to every client at once.</summary>
    internal sealed class Budget
    {
        private const int CallsPerExtra = 10;

        /// <summary>Calls that must end before the extra attempts are paid for.</summary>
        private int debt;

        public bool Affords => debt <= CallsPerExtra;

        public void Spend() => debt = Math.Min(debt + CallsPerExtra, 2 * CallsPerExtra);

        public void Earn() => debt = Math.Max(debt - 1, 0);
    }
}
