// Stands in for the only type of Unity that the package uses.

namespace UnityEngine {

  public struct Vector3 {
    public float x, y, z;

    public Vector3(float x, float y, float z) {
      this.x = x;
      this.y = y;
      this.z = z;
    }
  }

}  // namespace UnityEngine
