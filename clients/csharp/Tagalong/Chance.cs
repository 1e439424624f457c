using System;
using System.Security.Cryptography;

namespace Tagalong
{
    /// <summary>Random numbers. Mono seeds System.Random from the time, so phones that started together would draw alike.</summary>
    internal static class Chance
    {
        private static readonly RandomNumberGenerator Source = RandomNumberGenerator.Create();

        public static byte[] Bytes(int count)
        {
            var bytes = new byte[count];
            Source.GetBytes(bytes);
            return bytes;
        }

        public static ulong Bits48() => BitConverter.ToUInt64(Bytes(8), 0) >> 16;

        public static double Fraction() => Bits48() / (double)(1L << 48);

        /// <summary>The pause before another try: random, so that clients that failed together don't return together.</summary>
        public static double Backoff(int failures, double firstMs, double longestMs) =>
            Math.Min(firstMs * Math.Pow(2, failures), longestMs) * (1 + Fraction()) / 2;
    }
}
