using System;
using System.Collections.Generic;
using System.Linq;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Tagalong;

/// <summary>A phone with one thread and a clock that a test winds, and one entry that echoes each argument.</summary>
internal sealed class Device : SynchronizationContext, IPlatform
{
    private readonly Queue<Action> posted = new();
    private readonly List<Timer> timers = new();

    public DateTimeOffset Date => ClusterTime + DateError;
    public TimeSpan Uptime { get; private set; }
    public DateTimeOffset ClusterTime { get; set; } = new(2030, 1, 1, 0, 0, 0, TimeSpan.Zero);
    public TimeSpan DateError { get; set; } = TimeSpan.FromHours(-5);
    public List<Uri> Requests { get; } = new();
    public List<EchoSocket> Sockets { get; } = new();
    public int Timers => timers.Count;

    /// <summary>Runs a test as a game's main loop would. Whenever nothing is left to do, time passes until the next timer.</summary>
    public void Run(Func<Device, Task> test)
    {
        SetSynchronizationContext(this);
        for (var running = test(this); ; Wind())
        {
            while (posted.TryDequeue(out var work)) work();
            if (!running.IsCompleted) continue;
            SetSynchronizationContext(null);
            running.GetAwaiter().GetResult();
            return;
        }
    }

    public override void Post(SendOrPostCallback callback, object? state) => posted.Enqueue(() => callback(state));

    public Task Wait(double seconds)
    {
        var over = new TaskCompletionSource<bool>();
        StartTimer(TimeSpan.FromSeconds(seconds), () => over.SetResult(true));
        return over.Task;
    }

    public IDisposable StartTimer(TimeSpan delay, Action action)
    {
        timers.Add(new Timer(timers, Uptime + delay, action));
        return timers.Last();
    }

    public Task<ISocket> ConnectAsync(Uri url, string subprotocol, CancellationToken cancellationToken)
    {
        Sockets.Add(new EchoSocket(() => ClusterTime));
        return Task.FromResult<ISocket>(Sockets.Last());
    }

    public Task<(int Status, byte[] Body)> RequestAsync(Uri url, string token, byte[]? body, CancellationToken cancellationToken)
    {
        Requests.Add(url);
        return EchoSocket.Entries;
    }

    private void Wind()
    {
        if (timers.Count == 0 || Uptime > TimeSpan.FromHours(1)) throw new TimeoutException("the test is stuck");
        var next = timers.OrderBy(timer => timer.Due).First();
        (ClusterTime, Uptime) = (ClusterTime + (next.Due - Uptime), next.Due);
        next.Dispose();
        next.Action();
    }

    private sealed record Timer(List<Timer> All, TimeSpan Due, Action Action) : IDisposable
    {
        public void Dispose() => All.RemoveAll(timer => ReferenceEquals(timer, this));
    }
}

/// <summary>A socket to an entry that takes every call for a write, and answers it with its argument.</summary>
internal sealed class EchoSocket : ISocket
{
    private readonly Func<DateTimeOffset> clock;
    private readonly Queue<byte[]> unread = new();
    private TaskCompletionSource<bool> news = new(TaskCreationOptions.RunContinuationsAsynchronously);

    public EchoSocket(Func<DateTimeOffset> clock) => this.clock = clock;

    public static Task<(int, byte[])> Entries => Task.FromResult((200, Encoding.UTF8.GetBytes("{\"entries\":[{\"name\":\"a\",\"url\":\"http://a.test\"}]}")));

    public List<(string Id, string Argument)> Calls { get; } = new();
    public int Cancels { get; private set; }
    public bool Disposed { get; private set; }

    /// <summary>Its answers wait in the socket until <see cref="Release"/>.</summary>
    public bool Holding { get; set; }

    public Task SendAsync(byte[] message)
    {
        var (r, now) = (new RecordReader(new RecordReader(new ArraySegment<byte>(message).Slice(1)).Bytes()), (ulong)clock().ToUnixTimeMilliseconds());
        switch (message[0])
        {
            case 1:
                Answer(new RecordWriter().Text("a").Number(now).Number(0).As(Records.Welcome));
                break;
            case Records.Call or Records.Watch:
                var (tag, _, _, _, _, id, _, argument) = (r.Number(), r.Number(), r.Text(), r.Text(), r.Text(), r.Text(), r.Text(), r.Text());
                Calls.Add((id, argument));
                Answer(new RecordWriter().Number(tag).Number(1).Number(1).Number(0).Flag(false).Number(1).Number(ulong.MaxValue).Number(1)
                    .Text("a").Text("").Text(argument).As(Records.Result));
                break;
            case 4:
                Cancels++;
                break;
            case 7:
                Answer(new RecordWriter().Number(r.Number()).Number(now).As(Records.Pong));
                break;
        }
        return Task.CompletedTask;
    }

    public async Task<int> ReceiveAsync(ArraySegment<byte> buffer)
    {
        while (!Disposed)
        {
            lock (unread)
            {
                if (!Holding && unread.TryDequeue(out var record))
                {
                    record.CopyTo(buffer.Array!, buffer.Offset);
                    return record.Length;
                }
                news = new(TaskCreationOptions.RunContinuationsAsynchronously);
            }
            await news.Task;
        }
        return 0;
    }

    public void Release()
    {
        Holding = false;
        news.TrySetResult(true);
    }

    public void Dispose()
    {
        Disposed = true;
        Release();
    }

    private void Answer(byte[] record)
    {
        lock (unread) unread.Enqueue(record);
        news.TrySetResult(true);
    }
}
