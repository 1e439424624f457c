using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>Sends the kept writes of all groups again until they are saved, and tells those who wait for that.</summary>
    internal sealed class Saver
    {
        private readonly Context context;
        private readonly List<TaskCompletionSource<bool>> flushes = new();
        private bool stopped;

        public Saver(Context context) => this.context = context;

        /// <summary>Ends when no write is unsaved, the token is cancelled, or the saver has stopped.</summary>
        public async Task Saved(CancellationToken token)
        {
            var flush = Loop.Promise<bool>();
            flushes.Add(flush);
            Resend();
            using (token.Register(() => flush.TrySetResult(false))) await flush.Task;
            flushes.Remove(flush);
        }

        public void Resend()
        {
            foreach (var past in context.Pasts.Values.Where(past => past.Kept.Writes.Count > 0).ToList()) Resend(past);
            EndFlushes();
        }

        public void Stop()
        {
            stopped = true;
            EndFlushes();
        }

        /// <summary>Gives one error for all the refusals that are yet to be reported, with the code and the ID of the first.</summary>
        public TagalongException? TakeRefusal()
        {
            var all = context.Pasts.Values.SelectMany(past => past.Kept.Refusals).ToList();
            foreach (var past in context.Pasts.Values) past.Kept.Refusals.Clear();
            return all.Count == 0 ? null : new(all[0].Code, string.Join("\n", all.Select(refusal => refusal.Detail)), true, all[0].Id);
        }

        /// <summary>Usually leaves the writes at their site. In a flush it takes the entries in turn, since another may save them.</summary>
        private async void Resend(Past past)
        {
            var other = flushes.Count > 0 ? context.Routes.Pick(past, except: link => link == (past.Kept.TriedAt ?? past.TiedTo)) : null;
            if ((other?.Connection != null ? other : context.Routes.Pick(past)) is not { Connection: { } connection } chosen) return;
            context.Lifeline.ExpectAnswers();
            await past.Kept.Resend(chosen, connection);
            EndFlushes();
        }

        private void EndFlushes()
        {
            if (flushes.Count > 0 && (stopped || context.Unsaved == 0)) flushes.ForEach(flush => flush.TrySetResult(true));
        }
    }
}
