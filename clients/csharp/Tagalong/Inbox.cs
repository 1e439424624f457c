using System;
using System.IO;

namespace Tagalong
{
    /// <summary>Cuts the bytes that a socket brings into records.</summary>
    internal sealed class Inbox
    {
        private const int UsualBytes = 16 << 10;
        private const int MaxRecordBytes = 64 << 20;

        private byte[] buffer = new byte[UsualBytes];
        private int filled;

        /// <summary>Where the next bytes go.</summary>
        public ArraySegment<byte> Room => new(buffer, filled, buffer.Length - filled);

        /// <summary>A record has begun, and is not yet whole.</summary>
        public bool Partial => filled > 0;

        /// <summary>Takes in bytes that were put in the room, and passes on the type and body of each record that is now whole.</summary>
        public void Add(int count, Action<byte, RecordReader> hear)
        {
            filled += count;
            var used = 0;
            for (var all = new RecordReader(new(buffer, 0, filled)); !all.Done; used = filled - all.Left)
            {
                var (type, length) = (all.Take(1)[0], all.NumberIfWhole());
                if (length > MaxRecordBytes) throw new InvalidDataException($"a record is larger than {MaxRecordBytes} bytes");
                if (length == null || length > (ulong)all.Left) break;
                hear(type, new RecordReader(all.Take(length.Value)));
            }
            filled -= used;
            if (used > 0) Buffer.BlockCopy(buffer, used, buffer, 0, filled);
            if (filled == buffer.Length) Array.Resize(ref buffer, 2 * filled);
            else if (filled < UsualBytes) Array.Resize(ref buffer, UsualBytes);
        }
    }
}
