using System;
using System.Diagnostics;
using System.Net.Http;
using System.Net.Http.Headers;
using System.Net.WebSockets;
using System.Threading;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>The sockets, timers and clocks of .NET and Mono.</summary>
    public class DotNetPlatform : IPlatform
    {
        private static readonly Stopwatch Started = Stopwatch.StartNew();
        private static readonly HttpClientHandler Handler = new() { AllowAutoRedirect = false, UseCookies = false };
        private static readonly HttpClient Http = new(Handler);

        /// <inheritdoc/>
        public virtual DateTimeOffset Date => DateTimeOffset.UtcNow;

        /// <inheritdoc/>
        public virtual TimeSpan Uptime => Started.Elapsed;

        /// <inheritdoc/>
        public virtual IDisposable StartTimer(TimeSpan delay, Action action)
        {
            var timer = new Timer(_ => action()); // made in this way, it isn't collected while it runs
            timer.Change(delay, Timeout.InfiniteTimeSpan);
            return timer;
        }

        /// <inheritdoc/>
        public virtual Task<ISocket> ConnectAsync(Uri url, string subprotocol, CancellationToken cancellationToken) =>
            // Mono looks up names and proxies on the calling thread, which may be a game's main one.
            Task.Run<ISocket>(async () =>
            {
                var socket = new ClientWebSocket();
                socket.Options.AddSubProtocol(subprotocol);
                socket.Options.KeepAliveInterval = TimeSpan.Zero; // the protocol has pings of its own
                try
                {
    #if NET7_0_OR_GREATER
                    await socket.ConnectAsync(url, new HttpMessageInvoker(Handler, false), cancellationToken);
    #else
                    await socket.ConnectAsync(url, cancellationToken); // Mono's follows no redirect
    #endif
                    return new Socket(socket);
                }
                catch
                {
                    socket.Dispose();
                    throw;
                }
            });

        /// <inheritdoc/>
        public virtual Task<(int Status, byte[] Body)> RequestAsync(Uri url, string token, byte[]? body, CancellationToken cancellationToken) =>
            Task.Run(async () =>
            {
                using var request = new HttpRequestMessage(body == null ? HttpMethod.Get : HttpMethod.Post, url);
                request.Headers.Authorization = new AuthenticationHeaderValue("Bearer", token);
                request.Headers.ConnectionClose = true; // a kept connection would die unseen with the phone's address
                if (body != null) request.Content = new ByteArrayContent(body);
                using var response = await Http.SendAsync(request, cancellationToken);
                return ((int)response.StatusCode, await response.Content.ReadAsByteArrayAsync());
            });

        private sealed class Socket : ISocket
        {
            private readonly ClientWebSocket socket;

            public Socket(ClientWebSocket socket) => this.socket = socket;

            public Task SendAsync(byte[] message) =>
                socket.SendAsync(new ArraySegment<byte>(message), WebSocketMessageType.Binary, true, default);

            public async Task<int> ReceiveAsync(ArraySegment<byte> buffer)
            {
                while (true)
                {
                    // It waits to fill its buffer, which on a slow link would look like silence.
                    var piece = await socket.ReceiveAsync(buffer.Slice(0, Math.Min(buffer.Count, 4 << 10)), default).ConfigureAwait(false);
                    if (piece.Count > 0 || piece.MessageType == WebSocketMessageType.Close) return piece.Count;
                }
            }

            public void Dispose()
            {
                socket.Abort();
                socket.Dispose();
            }
        }
    }
}
