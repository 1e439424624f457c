using System;
using System.Collections.Generic;
using System.Linq;

namespace Tagalong
{
    /// <summary>
    /// Holds the last three entries that could not serve a group, since one last did. After two such failures the group's
    /// calls and watches prefer any other entry, whatever is said of it: across a partition, each side calls the other silent.
    /// </summary>
    internal sealed class Detour
    {
        private const double LastsMs = 60_000;

        private readonly Loop loop;
        private Link[] failed = Array.Empty<Link>();
        private double at;

        public Detour(Loop loop) => this.loop = loop;

        public IReadOnlyCollection<Link> Avoided => failed.Length > 1 && Recent ? failed : Array.Empty<Link>();

        private bool Recent => loop.Now - at < LastsMs;

        public void Note(Link link) => (failed, at) = (failed.Take(Recent ? 2 : 0).Prepend(link).ToArray(), loop.Now);

        public void End() => failed = Array.Empty<Link>();
    }
}
