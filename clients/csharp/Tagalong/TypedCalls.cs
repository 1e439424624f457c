using System.Collections.Generic;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace Tagalong
{
    public sealed partial class Group
    {
        /// <summary>Runs a method for the code that <c>tagalong bindings</c> writes.</summary>
        public Task<Reply<TResult>> CallAsync<TArgument, TResult>(
            string method, TArgument argument, Codec<TArgument> sends, Codec<TResult> reads, CallOptions? options, CancellationToken cancellationToken) =>
            Call(method, Encode(argument, sends), options, Typed<TResult>(reads), cancellationToken);

        /// <summary>Watches a method for that code.</summary>
        public IAsyncEnumerable<Reply<TResult>> WatchAsync<TArgument, TResult>(
            string method, TArgument argument, Codec<TArgument> sends, Codec<TResult> reads, CancellationToken cancellationToken) =>
            Watch(method, Prepare(method, Encode(argument, sends)), Typed<TResult>(reads), cancellationToken);

        private static byte[] Encode<T>(T argument, Codec<T> codec) => Encoding.UTF8.GetBytes(((IJson)codec).Write(argument!));
    }
}
