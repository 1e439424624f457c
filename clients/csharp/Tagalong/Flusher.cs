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
        /// <summary>How often a flush looks whether the writes before it have ended.</summary>
        private const double WritePollMs = 5;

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

        /// <summary>Waits for the calls under way that a site may answer as local. Gives an error if the token is cancelled first.</summary>
        public async Task<TagalongException?> AwaitWrites(CancellationToken token)
        {
            foreach (var call in context.Operations.OfType<Call>().ToList())
            {
                while (call.MayBeSavedLocally)
                {
                    if (token.IsCancellationRequested) return StillUnsaved(call.Past, new(ErrorCode.Cancelled, "its cancellation token was cancelled"));
                    await Pause(WritePollMs);
                }
            }
            return null;
        }

        /// <summary>Begins a flush. What it gives ends that, with an error for the losses that had not been reported when it began.</summary>
        public Func<TagalongException?> WatchLosses()
        {
            var reported = context.Pasts.Values.ToDictionary(past => past, past => past.FlushedLosses);
            return () =>
            {
                var lost = context.Pasts.Values.Where(past => past.LocalLosses > (reported.TryGetValue(past, out var count) ? count : 0)).ToList();
                lost.ForEach(past => past.FlushedLosses = past.LocalLosses);
                return lost.Count == 0 ? null : new(ErrorCode.SessionLost, $"local writes were lost or given up in {string.Join(", ", lost.Select(NameOf))}", true);
            };
        }

        private static TagalongException StillUnsaved(Past past, TagalongException cause) =>
            new(cause.Code, $"local writes to {NameOf(past)} are not known to be saved: {cause.Detail}", true);

        private Task Pause(double ms) => context.Loop.AtMost(ms, Loop.Promise<bool>().Task);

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
                if (!error.Passing && error.Code != ErrorCode.SessionLost) return StillUnsaved(past, error);
                await Pause(Math.Max(error.RetryAfter.TotalMilliseconds, PauseMs));
            }
            return null;
        }
    }
}
