using System.Collections.Generic;
using System.Linq;

namespace Tagalong
{
    /// <summary>
    /// Holds the watches that were refused as overloaded. Each try costs the player a call, and a watch never gives up,
    /// so they go at one pace. Each that is then served lets two more go.
    /// </summary>
    internal sealed class WatchQueue
    {
        private const double RetryEveryMs = 200;

        private readonly Loop loop;
        private readonly List<Watch> waiting = new();
        private bool ticking;

        public WatchQueue(Loop loop) => this.loop = loop;

        public void Join(Watch watch)
        {
            waiting.Add(watch);
            Pace();
        }

        public bool Holds(Watch watch) => waiting.Contains(watch);

        public void Leave(Watch watch) => waiting.Remove(watch);

        public void Release(int count)
        {
            foreach (var watch in waiting.Take(count).ToList())
            {
                Leave(watch);
                watch.Step();
            }
        }

        private void Pace()
        {
            if (ticking || waiting.Count == 0) return;
            ticking = true;
            loop.After(RetryEveryMs, () =>
            {
                ticking = false;
                Release(1);
                Pace();
            });
        }
    }
}
