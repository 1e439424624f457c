using System.Collections.Generic;
using System.Linq;

namespace Tagalong
{
    /// <summary>
    /// The program's own IDs of writes that have failed. Each may have been the repeat of another client's write, which may still be
    /// on its way. Later writes carry them, until the group says that it has stopped those attempts.
    /// </summary>
    internal sealed class Stops
    {
        private const int MaxStops = 32;
        /// <summary>Stands for all of the caller's request IDs.</summary>
        private const string AnyId = "";

        /// <summary>With the line's count of attempts when each failed.</summary>
        private readonly Dictionary<string, long> failedAt = new();

        public List<string> Ids => failedAt.Keys.ToList();

        public void Add(string id, long sendings)
        {
            var full = failedAt.Count == MaxStops;
            if (full) failedAt.Clear();
            failedAt[full ? AnyId : id] = sendings;
        }

        public void NoteAnswer(long sending, Answer answer)
        {
            if (answer.Saved != Saved.Yes || !answer.Path.HasFlag(Detours.Stopped)) return;
            foreach (var id in Ids.Where(id => failedAt[id] < sending)) failedAt.Remove(id);
        }
    }
}
