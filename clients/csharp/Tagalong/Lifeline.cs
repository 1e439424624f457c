using System;
using System.Linq;

namespace Tagalong
{
    /// <summary>
    /// Finds out that connections have died in silence, as all do when a phone's address changes. Silence alone could be
    /// a stalled entry, which is better waited for; but not if the entry answers on a new connection.
    /// </summary>
    internal sealed class Lifeline
    {
        private const double SoundEveryMs = 100;
        /// <summary>A connection that owes answers is pinged when it has been quiet this long.</summary>
        private const double SoundAfterMs = 400;

        private readonly Context context;
        private double? since;

        public Lifeline(Context context) => this.context = context;

        /// <summary>Keeps watch until no call or watch is under way.</summary>
        public void ExpectAnswers()
        {
            if (since != null) return;
            since = context.Loop.Now;
            context.Loop.After(SoundEveryMs, Sound);
        }

        private void Sound()
        {
            var connections = context.Routes.Connections.ToList();
            // A cell's probes would all be waiting, or all leave, when an entry that is out resumes.
            var silent = context.Routes.Links.Where(link => link.Connection?.Late == true).ToLookup(context.Routes.KnownToBeOut);
            foreach (var link in silent[true]) link.Connection!.ExcusedAt = context.Loop.Now;
            var late = silent[false].ToList();
            foreach (var connection in connections)
            {
                var silentMs = context.Loop.Now - Math.Max(connection.HeardAt, since ?? 0);
                if ((late.Count > 0 && silentMs >= SoundAfterMs) || (connection.OwesAnswers && silentMs >= Math.Max(SoundAfterMs, connection.RestMs))) connection.Sound();
            }
            foreach (var link in late)
            {
                link.Connection?.Probe(connections);
                context.Routes.SuspectIfLast(link);
            }
            if (context.Operations.Count > 0 || connections.Any(connection => connection.OwesAnswers)) context.Loop.After(SoundEveryMs, Sound);
            else since = null;
        }
    }
}
