using System;
using System.Collections.Generic;
using System.Runtime.CompilerServices;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>One player's view of one group. It holds nothing, so it needs no disposing.</summary>
    /// <remarks>An argument of bytes is sent as it is, null as an empty object, and any other through <see cref="ClientOptions.Json"/>.</remarks>
    public sealed partial class Group
    {
        private const int MaxNameBytes = 512;
        private const int MaxIdBytes = 8 << 10;
        private const int MaxArgumentBytes = 1 << 20;
        /// <summary>Refuses half a surrogate pair, which would be sent as U+FFFD, so that two names would become one.</summary>
        private static readonly UTF8Encoding StrictUtf8 = new(false, true);

        private readonly Context context;
        private readonly Approaches approaches;
        private readonly IJson? json;
        private readonly GroupName name;

        internal Group(Context context, Approaches approaches, IJson? json, string function, string group) =>
            (this.context, this.approaches, this.json, name) = (context, approaches, json, new(CheckName("function", function), CheckName("group", group)));

        /// <summary>What this player has seen of the group, to hand to another client or to keep across a restart.</summary>
        public string Session => context.Loop.Run(() => Past.Seen);

        private Past Past => context.PastOf(name);

        private IJson Json => json ?? throw new InvalidOperationException("set ClientOptions.Json, or give and take bytes");

        /// <summary>Runs a method. Writes take effect in the order of these calls, without waiting for each other.</summary>
        /// <exception cref="TagalongException">The call was refused, or has failed.</exception>
        /// <exception cref="OperationCanceledException">Its inner exception is a <see cref="TagalongException"/>, which says whether a write may count.</exception>
        public Task<Reply> CallAsync(string method, object? argument = null, CallOptions? options = null, CancellationToken cancellationToken = default) =>
            Call(method, argument, options, delivery => new Reply(delivery), cancellationToken);

        /// <summary>Runs a method whose result is JSON.</summary>
        /// <inheritdoc cref="CallAsync(string, object, CallOptions, CancellationToken)"/>
        public Task<Reply<T>> CallAsync<T>(string method, object? argument = null, CallOptions? options = null, CancellationToken cancellationToken = default) =>
            Call(method, argument, options, Typed<T>(Json), cancellationToken);

        /// <summary>
        /// Gives the result of a read method, and again whenever it changes, across changes of cell and outages.
        /// A slow reader skips to the newest. The sequence ends when the client is closed.
        /// </summary>
        public IAsyncEnumerable<Reply> WatchAsync(string method, object? argument = null, CancellationToken cancellationToken = default) =>
            Watch(method, Prepare(method, argument), delivery => new Reply(delivery), cancellationToken);

        /// <summary>Watches a method whose result is JSON.</summary>
        public IAsyncEnumerable<Reply<T>> WatchAsync<T>(string method, object? argument = null, CancellationToken cancellationToken = default) =>
            Watch(method, Prepare(method, argument), Typed<T>(Json), cancellationToken);

        /// <summary>Has the group kept near this player although it may not be called for long.</summary>
        public void Follow() => context.Loop.Run(() => approaches.Follow(Past));

        /// <summary>Stops drawing the group along until it is next called or followed.</summary>
        public void Forget() => context.Loop.Run(() => (Past.Followed, Past.UsedAt) = (false, double.NegativeInfinity));

        /// <summary>Makes later calls see all that a session stands for. Throws after some 10,000 with no call in between.</summary>
        public void AddSession(string session)
        {
            context.Loop.Run(() =>
            {
                Past.Add(session ?? "");
                Past.TakenOverAt = context.LatestDate;
            });
        }

        /// <summary>
        /// Lets the player go on in a causal group at once after leaving a cut-off site. Its session then goes without the local writes
        /// that it made or saw there, and the program is told as for session_lost. Otherwise the group's calls stay with that site.
        /// </summary>
        public void GiveUpWhenBehind() => context.Loop.Run(() => Past.GivesUp = true);

        internal static string CheckName(string what, string text) => SizeOf($"the {what}'s name", text) <= MaxNameBytes
            ? text
            : throw new TagalongException(ErrorCode.BadRequest, $"the {what}'s name is longer than {MaxNameBytes} bytes");

        private static int SizeOf(string what, string text)
        {
            try
            {
                return StrictUtf8.GetByteCount(text);
            }
            catch (ArgumentException)
            {
                throw new TagalongException(ErrorCode.BadRequest, $"{what} is not well-formed text");
            }
        }

        private static Func<Delivery, Reply<T>> Typed<T>(IJson json) => delivery => new Reply<T>(delivery, json);

        private Task<T> Call<T>(string method, object? argument, CallOptions? options, Func<Delivery, T> wrap, CancellationToken token)
        {
            var bytes = Prepare(method, argument, options?.Id);
            return context.Loop.Run(() => new Call(context, Past, method, bytes, options ?? new CallOptions()).Run(wrap, token));
        }

        private async IAsyncEnumerable<T> Watch<T>(string method, byte[] argument, Func<Delivery, T> wrap, [EnumeratorCancellation] CancellationToken token)
        {
            var watch = context.Loop.Run(() => new Watch(context, Past, method, argument, token));
            try
            {
                // A result may have waited for the reader's context while the reader cancelled.
                while (await context.Loop.Run(watch.Next) is { } delivery && !token.IsCancellationRequested) yield return wrap(delivery);
                token.ThrowIfCancellationRequested();
            }
            finally
            {
                context.Loop.Run(watch.Stop);
            }
        }

        /// <summary>Encodes an argument, and refuses a call that would cost the others on its socket their connection.</summary>
        private byte[] Prepare(string method, object? argument, string? id = null)
        {
            CheckName("method", method);
            if (SizeOf("the request ID", id ?? "") > MaxIdBytes) throw new TagalongException(ErrorCode.TooLarge, $"the request ID is larger than {MaxIdBytes} bytes");
            // Bytes are copied, because a retry must send what the first attempt did.
            var bytes = argument is byte[] raw ? (byte[])raw.Clone() : Encoding.UTF8.GetBytes(argument == null ? "{}" : Json.Write(argument));
            return bytes.Length <= MaxArgumentBytes ? bytes : throw new TagalongException(ErrorCode.TooLarge, $"the argument is larger than {MaxArgumentBytes} bytes");
        }
    }
}
