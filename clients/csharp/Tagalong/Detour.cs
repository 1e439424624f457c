using System;
using System.Collections.Generic;

namespace Tagalong
{
    /// <summary>
    /// Holds the last two entries that could not serve a group, since one last did. After two such failures the group's
    /// calls and watches prefer any other entry, whatever is said of it: across a partition, each side calls the other silent.
    /// </summary>
    internal sealed class Detour
    {
        private const double LastsMs = 60_000;

        private readonly Loop loop;
        private Link? earlier, later;
        private double at;

        public Detour(Loop loop) => this.loop = loop;

        public IReadOnlyCollection<Link> Avoided => earlier != null && later != null && Recent ? new[] { earlier, later } : Array.Empty<Link>();

        private bool Recent => loop.Now - at < LastsMs;

        public void Note(Link failed) => (earlier, later, at) = (Recent ? later : null, failed, loop.Now);

        public void End() => (earlier, later) = (null, null);
    }
}
