using System;
using System.Collections.Concurrent;
using System.Threading;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>
    /// Runs a client's work one piece at a time, so that none of its state needs a lock of its own. It has no thread:
    /// whichever brings work does it, or leaves it to the one that is working. An await inside the loop resumes inside it,
    /// and .NET resumes no program's await there.
    /// </summary>
    internal sealed class Loop : SynchronizationContext
    {
        private readonly ConcurrentQueue<Action> queue = new();
        private readonly object gate = new();

        public Loop(IPlatform platform) => Platform = platform;

        public IPlatform Platform { get; }

        /// <summary>In milliseconds, as all times are inside the client.</summary>
        public double Now => Platform.Uptime.TotalMilliseconds;

        public double Date => Platform.Date.ToUnixTimeMilliseconds();

        /// <summary>Gives a promise whose waiters resume only after the present piece of work.</summary>
        public static TaskCompletionSource<T> Promise<T>() => new(TaskCreationOptions.RunContinuationsAsynchronously);

        public override void Post(SendOrPostCallback callback, object? state) => Post(() => callback(state));

        public override SynchronizationContext CreateCopy() => this;

        /// <summary>Never waits: a cancellation comes this way, while the loop may be waiting for it to end.</summary>
        public void Post(Action work)
        {
            queue.Enqueue(work);
            Drain();
        }

        public T Run<T>(Func<T> work)
        {
            try
            {
                lock (gate) return Inside(work);
            }
            finally
            {
                Drain();
            }
        }

        public void Run(Action work) => Run(AsFunc(work));

        /// <summary>Task.WhenAny would pass through the thread pool, which a browser lacks.</summary>
        public static Task Either(Task one, Task other)
        {
            var first = Promise<bool>();
            one.GetAwaiter().OnCompleted(() => first.TrySetResult(true));
            other.GetAwaiter().OnCompleted(() => first.TrySetResult(true));
            return first.Task;
        }

        /// <summary>Waits for a task, but only until a token is cancelled.</summary>
        public static async Task Within(Task task, CancellationToken token)
        {
            var cancelled = Promise<bool>();
            using (token.Register(() => cancelled.TrySetResult(true))) await Either(task, cancelled.Task);
            if (!task.IsCompleted) throw new OperationCanceledException(token);
            await task;
        }

        /// <summary>Waits for a task, but only for so long.</summary>
        public async Task AtMost(double ms, Task task)
        {
            var late = Promise<bool>();
            using (After(ms, () => late.SetResult(true))) await Either(task, late.Task);
        }

        /// <summary>Once the alarm has been disposed of, its work doesn't run, even if it was due.</summary>
        public IDisposable After(double ms, Action work) => new Alarm(this, ms, work);

        private void Drain()
        {
            while (!Monitor.IsEntered(gate) && !queue.IsEmpty && Monitor.TryEnter(gate))
            {
                try
                {
                    if (queue.TryDequeue(out var work)) Inside(AsFunc(work));
                }
                finally
                {
                    Monitor.Exit(gate);
                }
            }
        }

        private T Inside<T>(Func<T> work)
        {
            var outside = Current;
            SetSynchronizationContext(this);
            try
            {
                return work();
            }
            finally
            {
                SetSynchronizationContext(outside);
            }
        }

        private static Func<bool> AsFunc(Action work) => () =>
        {
            work();
            return true;
        };

        private sealed class Alarm : IDisposable
        {
            private readonly IDisposable timer;
            private bool off;

            public Alarm(Loop loop, double ms, Action work) =>
                timer = loop.Platform.StartTimer(TimeSpan.FromMilliseconds(Math.Ceiling(Math.Clamp(ms, 0, 1 << 30))), () => loop.Post(() =>
                {
                    if (off) return;
                    Dispose();
                    work();
                }));

            public void Dispose()
            {
                off = true;
                timer.Dispose();
            }
        }
    }
}
