using System;
using System.Collections.Generic;
using System.Runtime.CompilerServices;
using System.Text;
using System.Threading;

namespace Tagalong
{
    public sealed partial class Group
    {
        /// <summary>Lets items gather, since each step of a cursor counts as a call.</summary>
        private const double CursorPaceMs = 100;

        /// <summary>
        /// Gives each new item of a list once and in order, across changes of cell and outages. The argument and the result are JSON objects,
        /// and the cursor is a field of both: each result's goes into the next argument. After the first, a result is given only if its
        /// cursor has moved. A slow reader misses none.
        /// </summary>
        public IAsyncEnumerable<Reply> WatchSinceAsync(string method, string cursor, object? argument = null, CancellationToken cancellationToken = default) =>
            WatchSince(method, cursor, Prepare(method, argument), delivery => new Reply(delivery), cancellationToken);

        /// <inheritdoc cref="WatchSinceAsync(string, string, object, CancellationToken)"/>
        public IAsyncEnumerable<Reply<T>> WatchSinceAsync<T>(string method, string cursor, object? argument = null, CancellationToken cancellationToken = default) =>
            WatchSince(method, cursor, Prepare(method, argument), Typed<T>(Json), cancellationToken);

        private static Dictionary<string, JsonText.Raw>? FieldsOf(byte[] json)
        {
            try
            {
                return JsonText.SplitObject(json.Length == 0 ? "{}" : Encoding.UTF8.GetString(json));
            }
            catch (FormatException)
            {
                return null;
            }
        }

        /// <summary>Watches afresh from each result's cursor. The last watch stays open until then, since it may count as attendance.</summary>
        private async IAsyncEnumerable<T> WatchSince<T>(string method, string cursor, byte[] argument, Func<Delivery, T> wrap, [EnumeratorCancellation] CancellationToken token)
        {
            var fields = FieldsOf(argument) ?? throw new TagalongException(ErrorCode.BadRequest, "the argument of a watch with a cursor must be an object");
            Watch? open = null;
            try
            {
                for (; ; argument = Encoding.UTF8.GetBytes(JsonText.Write(fields)))
                {
                    var (paced, before) = (Loop.Promise<bool>(), open);
                    var watch = open = context.Loop.Run(() => new Watch(context, Past, method, argument, token, before));
                    context.Loop.Run(() => before?.Stop());
                    context.Loop.Run(() => context.Loop.After(CursorPaceMs, () => paced.SetResult(true)));
                    Delivery? got;
                    while ((got = await context.Loop.Run(watch.Next)) != null && !Advance(got) && before != null && !got.SessionLost) { }
                    token.ThrowIfCancellationRequested();
                    if (got == null) yield break;
                    yield return wrap(got);
                    await paced.Task;
                }
            }
            finally
            {
                context.Loop.Run(() => open?.Stop());
            }

            bool Advance(Delivery delivery)
            {
                if (FieldsOf(delivery.Answer.Bytes) is not { } result || !result.TryGetValue(cursor, out var next))
                    throw new TagalongException(ErrorCode.BadRequest, $"the result of {method} has no field \"{cursor}\", which is the watch's cursor");
                var moved = !fields.TryGetValue(cursor, out var last) || last != next;
                fields[cursor] = next;
                return moved;
            }
        }
    }
}
