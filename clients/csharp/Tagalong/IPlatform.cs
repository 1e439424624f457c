using System;
using System.Threading;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>All that a client needs of its device. Replace it where .NET's sockets and timers are missing.</summary>
    /// <remarks>Its methods may be called on any thread, and must not block. None may follow a redirect.</remarks>
    public interface IPlatform
    {
        /// <summary>The device's date, which may be wrong, and may be set at any time.</summary>
        DateTimeOffset Date { get; }

        /// <summary>A monotonic clock. It may stand still while the device sleeps.</summary>
        TimeSpan Uptime { get; }

        /// <summary>Calls an action once, later, unless the timer is disposed of first.</summary>
        IDisposable StartTimer(TimeSpan delay, Action action);

        /// <summary>Opens a WebSocket.</summary>
        Task<ISocket> ConnectAsync(Uri url, string subprotocol, CancellationToken cancellationToken);

        /// <summary>Makes an HTTP request with a bearer token: a POST if there is a body, and otherwise a GET.</summary>
        Task<(int Status, byte[] Body)> RequestAsync(Uri url, string token, byte[]? body, CancellationToken cancellationToken);
    }

    /// <summary>An open WebSocket, with one send and one receive under way at most. Disposing drops it at once.</summary>
    public interface ISocket : IDisposable
    {
        /// <summary>Sends one binary message.</summary>
        Task SendAsync(byte[] message);

        /// <summary>Gives the next bytes of its messages, whose bounds don't matter. Zero means closed.</summary>
        Task<int> ReceiveAsync(ArraySegment<byte> buffer);
    }
}
