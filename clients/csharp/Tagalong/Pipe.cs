using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>One socket, from dialling to its end. It takes records to send at any time.</summary>
    internal sealed class Pipe : IDisposable
    {
        // An entry's Ping may wait behind what it has sent. So a client that only receives speaks unasked, after so many bytes and so often.
        private const int HeartbeatAfterBytes = 8 << 10;
        private const double HeartbeatEveryMs = 1000;

        private readonly CancellationTokenSource dropped = new();
        private readonly Queue<byte[]> unsent = new();
        private readonly Inbox inbox = new();
        private readonly Action<string> lost;
        private ISocket? socket;
        /// <summary>Bytes since it last sent any.</summary>
        private long received;
        private double beatAt = double.NegativeInfinity;

        /// <summary>Once it is disposed of, it calls none of the actions.</summary>
        public Pipe(Loop loop, string url, Action opened, Action heard, Action<byte, RecordReader> hear, Action<string> lost)
        {
            this.lost = lost;
            loop.Post(async () =>
            {
                try
                {
                    using var open = await loop.Platform.ConnectAsync(new Uri($"ws{url.Substring("http".Length)}/v1/socket"), Records.Subprotocol, dropped.Token);
                    if (Dropped) return;
                    socket = open;
                    SendAll();
                    opened();
                    while (!Dropped && await open.ReceiveAsync(inbox.Room) is > 0 and var count && !Dropped)
                    {
                        heard();
                        Beat(count, loop.Now);
                        inbox.Add(count, (type, body) => { if (!Dropped) hear(type, body); });
                    }
                    Lose("the connection was closed");
                }
                catch (Exception failure)
                {
                    Lose(failure.GetBaseException().Message);
                }
            });
        }

        public long UnsentBytes { get; private set; }

        public bool Receiving => inbox.Partial;

        private bool Dropped => dropped.IsCancellationRequested;

        public void Send(byte[] record)
        {
            if (Dropped) return;
            received = 0;
            unsent.Enqueue(record);
            UnsentBytes += record.Length;
            if (unsent.Count == 1) SendAll();
        }

        public void Dispose()
        {
            dropped.Cancel();
            socket?.Dispose();
            socket = null;
            unsent.Clear();
        }

        private void Beat(int bytes, double now)
        {
            if ((received += bytes) < HeartbeatAfterBytes || now - beatAt < HeartbeatEveryMs) return;
            beatAt = now;
            Send(Records.Cancel(0)); // of no watch, so it has no answer
        }

        private async void SendAll()
        {
            try
            {
                while (socket != null && unsent.Count > 0)
                {
                    await socket.SendAsync(unsent.Peek());
                    if (unsent.TryDequeue(out var sent)) UnsentBytes -= sent.Length;
                }
            }
            catch (Exception failure)
            {
                await Task.Yield(); // the sender isn't ready for the news yet
                Lose(failure.GetBaseException().Message);
            }
        }

        private void Lose(string why)
        {
            if (Dropped) return;
            Dispose();
            lost(why);
        }
    }
}
