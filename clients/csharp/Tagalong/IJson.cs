namespace Tagalong
{
    /// <summary>The program's JSON library, for arguments and results. It is called on the threads that use the client.</summary>
    public interface IJson
    {
        /// <summary>Encodes an argument.</summary>
        string Write(object value);

        /// <summary>Decodes a result.</summary>
        T Read<T>(string json);
    }
}
