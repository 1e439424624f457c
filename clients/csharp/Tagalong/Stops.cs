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
        /// <summary>For one attempt.</summary>
        private const int MaxStops = 32;
        /// <summary>How many IDs a line gathers before it stops all of its caller's, which costs that caller's other clients a round trip.</summary>
        private const int MaxKept = 512;
        /// <summary>Keeps a full list short.</summary>
        private const int MaxLength = 256;
        /// <summary>Stands for all of the caller's request IDs.</summary>
        private const string AnyId = "";

        /// <summary>With the line's count of attempts when each failed.</summary>
        private readonly Dictionary<string, long> failedAt = new();

        /// <summary>As many as one attempt can carry.</summary>
        public List<string> Ids => failedAt.Keys.Take(MaxStops).ToList();

        public void Add(string id, long sendings)
        {
            var full = failedAt.Count == MaxKept || id.Length > MaxLength;
            if (full) failedAt.Clear();
            failedAt[full ? AnyId : id] = sendings;
        }

        public void NoteAnswer(long sending, Order order, Answer answer)
        {
            if (!answer.Path.HasFlag(Detours.Stopped) || (answer.Saved != Saved.Yes && answer.Error?.Code != ErrorCode.OutOfTurn)) return;
            foreach (var id in order.Stops.Where(id => failedAt.TryGetValue(id, out var at) && at < sending)) failedAt.Remove(id);
        }
    }
}
