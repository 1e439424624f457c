using System;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>Finds out what has become of the local writes that the player has made or seen.</summary>
    internal sealed class Flusher
    {
        private const double PauseMs = 50;

        private readonly Context context;

        public Flusher(Context context) => this.context = context;

        /// <summary>Waits until each group has said. Gives an error if any has not.</summary>
        public async Task<TagalongException?> FlushAll(CancellationToken token)
        {
            TagalongException? first = null;
            foreach (var flush in context.Unsaved.Select(past => Flush(past, token)).ToList())
            {
                var failure = await flush;
                first ??= failure;
            }
            return first;
        }

        /// <summary>Gives one error for the groups whose local writes were lost or given up since it was last asked.</summary>
        public TagalongException? TakeLosses()
        {
            var lost = context.Pasts.Values.Where(past => past.Unflushed).ToList();
            lost.ForEach(past => past.Unflushed = false);
            return lost.Count == 0 ? null : new(ErrorCode.SessionLost, $"local writes were lost or given up in {string.Join(", ", lost.Select(NameOf))}", true);
        }

        private static string NameOf(Past past) => $"{past.Name.Function}/{past.Name.Group}";

        /// <summary>Any other call may hear the outcome first.</summary>
        private async Task<TagalongException?> Flush(Past past, CancellationToken token)
        {
            while (past.Unsaved)
            {
                var (_, error) = await new Call(context, past, Call.FlushMethod, Array.Empty<byte>(), new CallOptions()).Begin(token);
                // The writes have gone with their group.
                if (error?.Code == ErrorCode.NotFound) past.LeaveSite();
                if (error == null || !past.Unsaved) break;
                if (!error.Passing && error.Code != ErrorCode.SessionLost) return new(error.Code, $"local writes to {NameOf(past)} are not known to be saved: {error.Detail}", true);
                await context.Loop.AtMost(Math.Max(error.RetryAfter.TotalMilliseconds, PauseMs), Loop.Promise<bool>().Task);
            }
            return null;
        }
    }
}
