using System.Collections.Generic;
using System.Text;

namespace Tagalong
{
    /// <summary>Gathers the fields of one record.</summary>
    internal sealed class RecordWriter
    {
        private readonly List<byte> body = new();

        public RecordWriter Number(ulong n)
        {
            for (; n >= 128; n >>= 7) body.Add((byte)(n | 128));
            body.Add((byte)n);
            return this;
        }

        public RecordWriter Flag(bool set) => Number(set ? 1u : 0);

        public RecordWriter Text(string text) => Bytes(Encoding.UTF8.GetBytes(text));

        public RecordWriter Bytes(ICollection<byte> bytes)
        {
            Number((ulong)bytes.Count).body.AddRange(bytes);
            return this;
        }

        /// <summary>Gives the whole record.</summary>
        public byte[] As(byte type)
        {
            var record = new RecordWriter();
            record.body.Add(type);
            return record.Bytes(body).body.ToArray();
        }
    }
}
