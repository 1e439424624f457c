using System;
using System.Threading;

namespace Tagalong
{
    /// <summary>A refusal or a failure. What trying again can cure has been tried already, except in overload.</summary>
    public sealed class TagalongException : Exception
    {
        internal TagalongException(string code, string detail, bool maybeApplied = false, string? id = null, TimeSpan retryAfter = default)
            : base($"{code}: {detail}") => (Code, Detail, MaybeApplied, Id, RetryAfter) = (code, detail, maybeApplied, id, retryAfter);

        /// <summary>One of <see cref="ErrorCode"/>.</summary>
        public string Code { get; }

        /// <summary>The cause, in words.</summary>
        public string Detail { get; }

        /// <summary>False only if no attempt under the call's ID has changed state or ever will.</summary>
        public bool MaybeApplied { get; }

        /// <summary>The call's request ID, if it was ever sent. Give it as <see cref="CallOptions.Id"/> to repeat the call safely.</summary>
        public string? Id { get; }

        /// <summary>Unless zero, how long an overloaded node asks to be sent no call to this group.</summary>
        public TimeSpan RetryAfter { get; }

        /// <summary>The entry may be cut off, perhaps together with its neighbours, who would then see nothing wrong.</summary>
        internal bool Unserved => Code is ErrorCode.NoQuorum or ErrorCode.Timeout or ErrorCode.Stale;

        /// <summary>The same request may fare better later or elsewhere.</summary>
        internal bool Passing => Unserved || Code is ErrorCode.Overloaded or ErrorCode.SessionBehind or ErrorCode.Unavailable;

        /// <summary>The call's method is gone, or is no longer the caller's to call.</summary>
        internal bool Barred => Code is ErrorCode.Forbidden or ErrorCode.NotFound;

        /// <summary>Gives what to throw at a caller, which expects its own cancellation as such.</summary>
        internal Exception For(CancellationToken token) =>
            Code == ErrorCode.Cancelled && token.IsCancellationRequested ? new OperationCanceledException(Message, this, token) : this;

        internal static TagalongException Closed() => new(ErrorCode.Cancelled, "the client was closed");
    }

    /// <summary>The codes of the HTTP API, and two that clients add.</summary>
    public static class ErrorCode
    {
    #pragma warning disable CS1591 // docs/reference/api.md describes them
        public const string BadRequest = "bad_request";
        public const string Unauthenticated = "unauthenticated";
        public const string Forbidden = "forbidden";
        public const string NotFound = "not_found";
        public const string Conflict = "conflict";
        public const string StaleId = "stale_id";
        public const string OutOfTurn = "out_of_turn";
        public const string RequestExpired = "request_expired";
        public const string SessionLost = "session_lost";
        public const string TooLarge = "too_large";
        public const string FunctionError = "function_error";
        public const string Overloaded = "overloaded";
        public const string NoQuorum = "no_quorum";
        public const string Stale = "stale";
        public const string SessionBehind = "session_behind";
        public const string Timeout = "timeout";
    #pragma warning restore CS1591

        /// <summary>No answer came from an entry.</summary>
        public const string Unavailable = "unavailable";

        /// <summary>The client was closed, or the call's cancellation token was cancelled.</summary>
        public const string Cancelled = "cancelled";
    }
}
